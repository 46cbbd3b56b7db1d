from loss_case import *
NEW = firm_rig.COMOVE
run(OLD)
