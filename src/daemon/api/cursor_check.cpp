#include "daemon/api/cursor_check.h"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>

#include "core/base/names.h"
#include "core/base/require.h"
#include "core/service/read/cursor.h"
#include "table/text.h"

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

std::optional<HttpResponse> refusal_of_hash(NodeHost& host, LogIndex index, LogHash theirs) {
    const LogIndex base = host.node().first_index() - 1;
    if (index < base) {
        return error_response(
            HttpStatus::gone, "before_first_index",
            fmt::format("this node was started at index {}, and has no entry {}", base + 1, index));
    }
    if (index > std::max(base, host.delivered())) {
        return past_the_end(host, index);
    }
    const std::optional<Cursor> ours = host.cursor_at(index);
    if (ours ? ours->hash == theirs : host.continues({index, theirs})) {
        return std::nullopt;
    }
    if (!ours) {
        return error_response(
            HttpStatus::unavailable, "refilling",
            fmt::format("entry {} is damaged, and this node is refilling it from its neighbours", index));
    }
    return error_response(
        HttpStatus::conflict, "other_history",
        fmt::format(
            "this node has another entry {}: the one that was read is of a history that it does not follow",
            index));
}

}  // namespace

EntryName read_entry_name(std::string_view what, const std::string& text, const QueryOptions& options,
                          const std::string& hash_option) {
    const std::optional<std::string> hash = options.text(hash_option);
    if (const std::optional<Cursor> cursor = parse_cursor(text)) {
        if (hash || options.text("mesh")) {
            throw InputError("a cursor holds its own mesh and hash, so give neither beside it");
        }
        return {cursor->index, hex_name(cursor->mesh),
                cursor->index > 0 ? std::optional{cursor->hash} : std::nullopt};
    }
    const std::optional<LogIndex> index = parse_number<LogIndex>(text);
    if (!index) {
        throw InputError(fmt::format("{} must be a cursor or a whole number, not {}", what, in_quotes(text)));
    }
    const EntryName name{*index, options.text("mesh"), hash ? from_hex_name<LogHash>(*hash) : std::nullopt};
    if (hash && (!name.hash || name.index == 0)) {
        throw InputError(hash_option +
                         " must be the 16 hexadecimal digits of the entry that the index names");
    }
    return name;
}

std::optional<HttpResponse> refusal_of_name(NodeHost& host, const EntryName& name) {
    if (const std::string ours = hex_name(host.config().mesh);
        name.mesh && !boost::iequals(*name.mesh, ours)) {
        return error_response(HttpStatus::conflict, "other_mesh",
                              fmt::format("that cursor is for mesh {}, and this node is in mesh {}",
                                          in_quotes(*name.mesh), ours));
    }
    if (name.hash) {
        return refusal_of_hash(host, name.index, *name.hash);
    }
    if (host.node().names_one_entry(name.index)) {
        return std::nullopt;
    }
    return error_response(HttpStatus::conflict, "ambiguous_index",
                          fmt::format("this mesh has gone on without some of its voters, whose entry {} may "
                                      "have been another; give an entry's cursor in place of the index",
                                      name.index));
}

}  // namespace emberline
