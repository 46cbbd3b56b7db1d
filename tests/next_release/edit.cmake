# Writes `source` to `name` with a format 9, added as CONTRIBUTING.md tells a developer to.
# Its checkpoints have the catalog and the list views in each other's fields, and each of its seals
# adds to a tally in the state. So a gateway that changes format at another entry differs for good.
file(READ ${source} text)

function(insert_after anchor addition)
  string(FIND "${text}" "${anchor}" place)
  if(place EQUAL -1)
    message(FATAL_ERROR "${source} no longer has `${anchor}`: change this script to fit")
  endif()
  string(REPLACE "${anchor}" "${anchor}${addition}" text "${text}")
  set(text "${text}" PARENT_SCOPE)
endfunction()

if(name STREQUAL "format.cpp")
  insert_after(".oldest = 7" " + 1")
  insert_after(".newest = 8" " + 1")
else()
  set(swap_fields "
  if (format_ >= 9) state.mutable_catalog()->swap(*state.mutable_lists());")
  insert_after("format_ = std::max(format_, state.format());" "${swap_fields}")
  insert_after("state.set_lists(lists_.save());" "${swap_fields}")
  insert_after("  lists_.add(step);" [[

  if (format_ >= 9) {
    const wire::CatalogEntry* tally = catalog_.find("format/tally");
    wire::CatalogUpdate update;
    update.set_revision(catalog_.revision());
    wire::CatalogEntry& entry = *update.add_entries();
    entry.set_key("format/tally");
    entry.set_value(std::to_string(tally != nullptr ? std::stoul(tally->value()) + 1 : 1));
    entry.set_sealed(step.version());
    catalog_.take(update);
  }]])
endif()
file(WRITE ${name} "${text}")
