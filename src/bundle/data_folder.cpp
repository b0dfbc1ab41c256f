#include "bundle/data_folder.h"

#include <utility>

#include "bundle/founder_entry.h"
#include "core/node.h"

namespace emberline {

DataFolder::DataFolder(std::filesystem::path bundle_folder, const std::filesystem::path& data_folder)
    : bundle_path(std::move(bundle_folder)),
      bundle(read_bundle(bundle_path)),
      store(data_folder, bundle.config.mesh, bundle.config.id) {}

void DataFolder::install() {
    if (!bundle.founder_entry) {
        if (!std::exchange(has_noted_founding, true) && !store.is_blank()) {
            note_past_founding(bundle_path, bundle.config);
        }
        return;
    }
    if (store.is_blank()) {
        const Records records = founding_records(bundle.config);
        store.write({.records = {records.begin(), records.end()}});
    }
    use_founder_entry(bundle_path, bundle.config);
    bundle.founder_entry = false;
}

}  // namespace emberline
