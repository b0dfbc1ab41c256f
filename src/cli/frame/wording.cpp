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

std::string joined(std::span<const NodeId> ids, std::string_view separator) {
    std::string words;
    for (const NodeId id : ids) {
        words += fmt::format("{}{}", words.empty() ? "" : separator, fmt::underlying(id));
    }
    return words;
}

std::string listed(std::span<const NodeId> ids) {
    const std::string words = joined(ids.first(std::min(ids.size(), listed_max)), ", ");
    return ids.size() <= listed_max ? words : fmt::format("{} and {} more", words, ids.size() - listed_max);
}

}  // namespace emberline
