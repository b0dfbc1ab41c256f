#include "bundle/installation_nonce.h"

#include <fcntl.h>

#include <charconv>
#include <set>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/random.h"
#include "store/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

// An empty file, whose name says all: a full card has room for it, and it may have any owner.
constexpr std::string_view mark_prefix = "installation-";

std::optional<std::uint64_t> marked_in(const fs::path& folder) {
    std::set<std::uint64_t> marks;
    for (const fs::path& file : std::vector<fs::path>{fs::directory_iterator{folder}, {}}) {
        const std::string name = file.filename().string();
        std::uint64_t drawn = 0;
        if (name.starts_with(mark_prefix) &&
            std::from_chars(name.data() + mark_prefix.size(), name.data() + name.size(), drawn, 16).ec ==
                std::errc{}) {
            marks.insert(drawn);
        }
    }
    return marks.empty() ? std::nullopt : std::optional{*marks.begin()};
}

// False if that folder cannot be written.
bool mark(const fs::path& folder, std::uint64_t drawn) {
    try {
        if (!marked_in(folder)) {
            const File file{folder / (std::string{mark_prefix} + hex_name(drawn)), O_WRONLY | O_CREAT};
            sync_folder(folder);
        }
    } catch (const std::system_error&) {
        return marked_in(folder).has_value();
    }
    return true;
}

}  // namespace

InstallationNonce installation_nonce(const fs::path& bundle, const fs::path& data) {
    const std::optional<std::uint64_t> kept = marked_in(bundle) ? marked_in(bundle) : marked_in(data);
    std::uint64_t drawn = kept ? *kept : fresh_number();
    if (!mark(bundle, drawn) && !kept) {
        drawn = Random{Seed{birth_of_file(bundle)}}.next();  // all that tells a read-only bundle from a copy
    }
    mark(data, drawn);
    return static_cast<InstallationNonce>(drawn);
}

}  // namespace emberline
