#include "field/unfinished_note.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "bundle/mesh_document.h"
#include "bundle/private_files.h"

namespace emberline {
namespace {

nlohmann::json changed_at(const std::filesystem::path& path) {
    struct stat facts {};
    static_cast<void>(::stat(path.c_str(), &facts));  // a file that is gone has zeros
    return {facts.st_ctim.tv_sec, facts.st_ctim.tv_nsec};
}

}  // namespace

UnfinishedNote::UnfinishedNote(const std::filesystem::path& folder, std::string_view command)
    : path_(folder / fmt::format("unfinished-{}.json", command)),
      seal_(folder / fmt::format("unfinished-{}.seal", command)) {}

nlohmann::json UnfinishedNote::read() const {
    nlohmann::json note = nlohmann::json::object();
    if (exists(path_)) {
        read_document(path_, [&note](const nlohmann::json& document) { note = document; });
    }
    return note;
}

bool UnfinishedNote::is_copy() const {
    return read().value("sealed", nlohmann::json{}) != changed_at(seal_);
}

void UnfinishedNote::break_seal() const {
    remove_for_good(seal_);
}

void UnfinishedNote::write(nlohmann::json note) const {
    write_private_file(seal_, "");
    note["sealed"] = changed_at(seal_);
    write_document(path_, std::move(note));
}

void UnfinishedNote::remove() const {
    remove_for_good(path_);
    remove_for_good(seal_);
}

}  // namespace emberline
