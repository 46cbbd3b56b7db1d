from loss_case import *
NEW = firm_rig.COMOVE
run(NEW, kind="thin", flags=(), rest=10)
