#include "bundle/installation_nonce.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <optional>

#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/random.h"
#include "store/files.h"

namespace emberline {
namespace {

namespace fs = std::filesystem;

// An empty file, whose name says all: a full card has room for it, and it may have any owner.
constexpr std::string_view mark_prefix = "installation-";

std::string mark_name(std::uint64_t number) {
    return std::string{mark_prefix} + hex_name(number);
}

std::optional<std::uint64_t> marked_in(const fs::path& folder) {
    std::error_code unreadable;
    for (const fs::path& file : std::vector<fs::path>{fs::directory_iterator{folder, unreadable}, {}}) {
        const std::string name = file.filename().string();
        std::uint64_t number = 0;
        if (name.starts_with(mark_prefix) &&
            std::from_chars(name.data() + mark_prefix.size(), name.data() + name.size(), number, 16).ec ==
                std::errc{} &&
            name == mark_name(number)) {
            return number;
        }
    }
    return std::nullopt;
}

void try_to_mark(const fs::path& folder, std::uint64_t number) {
    const std::optional<std::uint64_t> old = marked_in(folder);
    if (old == number) {
        return;
    }
    try {
        if (old) {
            fs::rename(folder / mark_name(*old), folder / mark_name(number));
        } else {
            const File mark{folder / mark_name(number), O_WRONLY | O_CREAT};
        }
        sync_folder(folder);
    } catch (const std::system_error&) {
        return;  // a bundle may be read-only, and the other folder will do
    }
}

std::uint64_t number_of_birth(const fs::path& bundle) {
    return Random{Seed{birth_of_file(bundle)}}.next();
}

std::uint64_t number_of_bundle(const fs::path& bundle) {
    return marked_in(bundle).value_or(0) ^ number_of_birth(bundle);
}

std::uint64_t number_of_card(const fs::path& bundle, const fs::path& data) {
    if (const std::optional<std::uint64_t> kept = marked_in(data)) {
        try_to_mark(bundle, *kept ^ number_of_birth(bundle));
        return *kept;
    }
    if (!marked_in(bundle)) {
        try_to_mark(bundle, fresh_number());
    }
    const std::uint64_t drawn = number_of_bundle(bundle);
    try_to_mark(data, drawn);
    return drawn;
}

// Zero if it has no serial. A board that was given none may show zeros.
std::uint64_t number_of_board(const fs::path& serial) {
    std::ifstream file{serial, std::ios::binary};
    std::uint64_t number = 0;
    bool is_blank = true;
    for (char byte = 0; file.get(byte);) {
        is_blank = is_blank && (byte == '0' || byte == 0);
        number = Random{Seed{number ^ static_cast<unsigned char>(byte)}}.next();
    }
    return is_blank ? 0 : number;
}

}  // namespace

InstallationNonce installation_nonce(const fs::path& bundle, const fs::path& data, const fs::path& serial) {
    return static_cast<InstallationNonce>(number_of_card(bundle, data) ^ number_of_board(serial));
}

bool save_installation_nonce(const fs::path& bundle, const fs::path& data) {
    if (!marked_in(data)) {
        try_to_mark(data, number_of_bundle(bundle));
    }
    return marked_in(data).has_value();
}

bool has_been_started(const fs::path& bundle) {
    return marked_in(bundle).has_value();
}

bool may_share_nonce(const fs::path& bundle, const fs::path& data, const fs::path& serial) {
    // A read-only bundle gives its birth as the nonce, which an image keeps.
    const bool is_drawn = !marked_in(data) && !marked_in(bundle) && ::access(bundle.c_str(), W_OK) == 0;
    return !is_drawn && number_of_board(serial) == 0;
}

}  // namespace emberline
