#include "cli/frame/wording.h"

#include <fmt/format.h>

#include <algorithm>

namespace emberline {
namespace {

constexpr std::size_t listed_max = 16;  // about a line

}  // namespace

std::string counted(std::size_t count, std::string_view noun) {
    return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string listed(std::span<const NodeId> ids) {
    std::string words;
    for (const NodeId id : ids.first(std::min(ids.size(), listed_max))) {
        words += fmt::format("{}{}", words.empty() ? "" : ", ", fmt::underlying(id));
    }
    return ids.size() <= listed_max ? words : fmt::format("{} and {} more", words, ids.size() - listed_max);
}

}  // namespace emberline
