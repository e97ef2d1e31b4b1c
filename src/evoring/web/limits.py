"""What a peer spends on its HTTP clients. journal/http-under-flood.md explains each bound."""

BODY_BYTES = 256 * 1024
HEAD_BYTES = 32 * 1024
REQUESTS_IN_FLIGHT = 256
DOWNLOADS_IN_FLIGHT = 8  # of weights and of full pages
STREAMS_IN_FLIGHT = 32  # of large weights, each of which takes a chunk or two of memory for as long as it lasts
CONNECTIONS = 400  # with the peer's own sockets, within the usual limit of 1,024 open files
BACKLOG = 2048

# Shares of the peer's cores, and the most of its one event loop. The door's pays for accepting, for TLS handshakes and
# for all that has shown no token yet. After the finish no evaluation needs the cores, so clients get the most.
CLIENTS_SHARE, MOST_CLIENTS_SHARE = 0.20, 0.70
DOOR_SHARE, MOST_DOOR_SHARE = 0.15, 0.25
MOST_LISTING_SHARE = 0.25  # pages of the archive have a share of their own, as one takes as long as a hundred reads
BURST_S = 0.05

# Prices of the work that happens inside libraries, where it cannot be metered.
ACCEPT_PRICE_S = 25e-6
OPEN_PRICE_S = 100e-6
HANDSHAKE_PRICE_S = 400e-6
REQUEST_PRICE_S = 50e-6
READ_PRICE_S = 15e-6
BYTE_PRICE_S = 2e-9

# Prices of the work that a request causes in the peer's other tasks and on its disk. Measured on a real ring.
LOOKUP_PRICE_S = 150e-6
POLLED_PEER_PRICE_S = 60e-6
ROW_PRICE_S = 3e-6
RECORD_PRICE_S = 10e-6
FULL_PAGE_PRICE_S = 30e-3
SUBMIT_PRICE_S = 500e-6
SUBMIT_BYTE_PRICE_S = 0.3e-6

TURN_WAIT_S = 1.0  # a request or a handshake that has waited this long for its turn is refused
PLACE_WAIT_S = 2.0  # and so is a connection, for a place in a table that is full of clients
SLOT_WAIT_S = 5.0  # and a download, for its slot
STRANGER_S = 10.0  # from connecting to showing a token
IDLE_S = 75.0
EVICTABLE_AFTER_S = 0.5  # of silence, when the table of connections is full
UPLOAD_S = 10.0
DOWNLOAD_S = 30.0
