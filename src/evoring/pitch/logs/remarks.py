"""What the reader has to say about a log that it accepts."""

from dataclasses import dataclass, field


@dataclass
class Remarks:
    notes: list[str] = field(default_factory=list)
    assumptions: list[str] = field(default_factory=list)  # the notes that every user of the results must see
    changes: set[str] = field(default_factory=set)  # why a run that 0.2.0 began on this log cannot go on
    long_names: set[str] = field(default_factory=set)  # columns that have no other
    guessed: dict[str, str] = field(default_factory=dict)  # by column, a cell of thousands that may be decimals
    large: set[str] = field(default_factory=set)  # columns that are sure to reach the thousands
    # By column. They count only if it is used.
    caveats: dict[str, str] = field(default_factory=dict)
    column_changes: dict[str, str] = field(default_factory=dict)

    def assume(self, text: str) -> None:
        self.notes.append(text)
        self.assumptions.append(text)

    def add_caveat(self, column: str, text: str) -> None:
        self.caveats[column.casefold()] = "; ".join(filter(None, [self.caveats.get(column.casefold()), text]))
