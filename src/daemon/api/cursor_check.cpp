#include "daemon/api/cursor_check.h"

#include <fmt/format.h>

#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {
namespace {

// A node cannot tell a cursor from a given-up history from one that another node gave a moment ago.
HttpResponse past_the_end(const NodeHost& host, LogIndex index) {
    if (!host.node().is_caught_up()) {
        return error_response(HttpStatus::unavailable, "catching_up",
                              fmt::format("this node is catching up, and has no entry {} yet", index));
    }
    return error_response(HttpStatus::unavailable, "behind_cursor",
                          fmt::format("this node's log ends at index {}, before entry {}: if this node gave "
                                      "that entry, it was of a history that has been given up",
                                      host.delivered(), index));
}

}  // namespace

std::optional<LogHash> read_hash(const QueryOptions& options, const std::string& hash_option,
                                 LogIndex index) {
    const std::optional<std::string> text = options.text(hash_option);
    if (!text) {
        return std::nullopt;
    }
    const std::optional<LogHash> theirs = from_hex_name<LogHash>(*text);
    if (!theirs || index == 0) {
        throw InputError(hash_option +
                         " must be the 16 hexadecimal digits of the entry that the index names");
    }
    return theirs;
}

std::optional<HttpResponse> refusal_of_cursor(NodeHost& host, LogIndex index, const QueryOptions& options,
                                              const std::string& hash_option) {
    const std::optional<LogHash> theirs = read_hash(options, hash_option, index);
    return theirs ? refusal_of_hash(host, index, *theirs) : std::nullopt;
}

std::optional<HttpResponse> refusal_of_hash(NodeHost& host, LogIndex index, LogHash theirs) {
    const LogIndex base = host.node().first_index() - 1;
    if (index < base) {
        return std::nullopt;  // refused anyway, as history that this node lacks
    }
    if (index > std::max(base, host.delivered())) {
        return past_the_end(host, index);
    }
    const std::optional<LogHash> ours = host.hash_at(index);
    if (!ours) {
        return error_response(
            HttpStatus::unavailable, "refilling",
            fmt::format("entry {} is damaged, and this node is refilling it from its neighbours", index));
    }
    if (ours == theirs) {
        return std::nullopt;
    }
    return error_response(
        HttpStatus::conflict, "other_history",
        fmt::format(
            "this node has another entry {}: the one that was read is of a history that it does not follow",
            index));
}

}  // namespace emberline
