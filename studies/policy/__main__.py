from studies.policy.compare import app

app()
