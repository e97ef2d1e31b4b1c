from dataclasses import dataclass, field


@dataclass
class Verdict:
    checked: int = 0
    breaches: list[str] = field(default_factory=list)

    def demand(self, held: object, evidence: str) -> None:
        self.checked += 1
        if not held:
            self.breaches.append(evidence)
