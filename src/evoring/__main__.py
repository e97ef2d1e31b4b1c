from evoring.cli.app import main

main()
