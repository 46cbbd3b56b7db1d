# The harnesses of the whole cluster and of sites, linked with the next release.
get_target_property(libraries sim_cluster_test LINK_LIBRARIES)
comove_test(sim_upgrade next_release ${libraries} comove::gateway comove::replay)
foreach(harness sim_cluster_test sim_sites_test)
  target_sources(sim_upgrade_test PRIVATE
    "$<FILTER:$<TARGET_OBJECTS:${harness}>,EXCLUDE,_test\\.cpp\\.o$>")
endforeach()
