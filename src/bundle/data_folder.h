#pragma once

#include "bundle/bundle.h"
#include "store/store.h"

namespace emberline {

// A node's provisioning and its data, opened together and held against other processes.
struct DataFolder {
    DataFolder(std::filesystem::path bundle_folder, const std::filesystem::path& data_folder);

    // Call it before anything is written. It moves a founder's entry from the bundle to a blank folder, so
    // that a folder emptied later never gets one again.
    void install();

    std::filesystem::path bundle_path;
    std::filesystem::path data_path;
    Bundle bundle;
    Store store;
    bool has_noted_founding = false;
    bool has_marks = false;
};

// Where the node of that bundle last ran. Nothing under release 3.0.0 or before, or if the bundle is
// read-only.
[[nodiscard]] std::optional<std::filesystem::path> last_data_folder(const std::filesystem::path& bundle);

}  // namespace emberline
