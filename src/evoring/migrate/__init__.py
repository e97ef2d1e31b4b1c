"""All that evoring knows of the formats of earlier releases. The rest of the code reads only the present one."""
