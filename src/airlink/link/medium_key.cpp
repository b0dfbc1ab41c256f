#include "airlink/link/medium_key.h"

#include <fmt/core.h>

#include <boost/algorithm/string/trim.hpp>

#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/require.h"

namespace emberline::airlink {

MeshKey read_medium_key(const std::filesystem::path& file) {
    const std::string text = boost::algorithm::trim_copy(read_small_file(file));
    try {
        return key_from_hex(text);
    } catch (const InputError& error) {
        throw InputError(fmt::format("{} is not a medium's key file: {}", file.string(), error.what()));
    }
}

void ensure_medium_key(const std::filesystem::path& file) {
    if (!std::filesystem::exists(file)) {
        write_private_file(std::filesystem::absolute(file), key_to_hex(fresh_key()) + "\n");
    }
}

}  // namespace emberline::airlink
