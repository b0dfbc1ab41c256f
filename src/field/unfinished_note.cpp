#include "field/unfinished_note.h"

#include <fmt/core.h>

#include "bundle/mesh_document.h"
#include "bundle/private_files.h"

namespace emberline {

UnfinishedNote::UnfinishedNote(const std::filesystem::path& folder, std::string_view command)
    : path_(folder / fmt::format("unfinished-{}.json", command)) {}

nlohmann::json UnfinishedNote::read() const {
    nlohmann::json note = nlohmann::json::object();
    if (exists(path_)) {
        read_document(path_, [&note](const nlohmann::json& document) { note = document; });
    }
    return note;
}

void UnfinishedNote::write(nlohmann::json note) const {
    write_document(path_, std::move(note));
}

void UnfinishedNote::remove() const {
    remove_for_good(path_);
}

}  // namespace emberline
