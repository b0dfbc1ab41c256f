#include "bundle/data_folder.h"

#include <utility>

#include "bundle/founder_entry.h"
#include "bundle/installation_nonce.h"
#include "bundle/private_files.h"
#include "core/node.h"

namespace emberline {
namespace {

constexpr const char* last_data_file = "last-data-folder";

void note_data_folder(const std::filesystem::path& bundle, const std::filesystem::path& data) {
    try {
        if (const std::filesystem::path place = canonical(data); last_data_folder(bundle) != place) {
            write_private_file(bundle / last_data_file, place.string() + '\n');
        }
    } catch (const std::runtime_error&) {
        return;  // `install` then asks
    }
}

}  // namespace

std::optional<std::filesystem::path> last_data_folder(const std::filesystem::path& bundle) {
    return exists(bundle / last_data_file) ? std::optional{read_one_line(bundle / last_data_file)}
                                           : std::nullopt;
}

DataFolder::DataFolder(std::filesystem::path bundle_folder, const std::filesystem::path& data_folder)
    : bundle_path(std::move(bundle_folder)),
      data_path(data_folder),
      bundle(read_bundle(bundle_path)),
      store(data_folder, bundle.config.mesh, bundle.config.id) {}

void DataFolder::install() {
    if (!has_marks && bundle.config.installation != InstallationNonce{}) {  // a tool draws none
        has_marks = save_installation_nonce(bundle_path, data_path);
        note_data_folder(bundle_path, data_path);
    }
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
