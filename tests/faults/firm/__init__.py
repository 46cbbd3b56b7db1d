"""A small firm's users, recorded where features meet. It shares only machines with the campaigns.

Run it as root: `PYTHONPATH=tests python3 -m faults.firm run STORY FOLDER`. It is not a test,
since a story takes some minutes.
"""
