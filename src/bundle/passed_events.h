// Events that still waited at a unit when it joined a successor. They go by way of its bundle's folder, since
// `install` knows neither where the new node will keep its data, nor whether it will have the same id.
#pragma once

#include "bundle/bundle.h"
#include "store/store.h"

namespace emberline {

// From those of the data `folders` that are of its predecessor, for the bundle that is installed in `folder`.
// Gives their texts. With `is_again`, it leaves alone any that were passed before.
std::vector<std::string> pass_events(const std::vector<std::filesystem::path>& folders,
                                     const std::filesystem::path& folder, const Bundle& next, bool is_again);

// Makes them the node's own, once in each successor of their mesh.
void take_passed_events(const std::filesystem::path& folder, const Bundle& bundle, Store& store);

}  // namespace emberline
