// How a client names an entry, and whether that is this node's entry.
#pragma once

#include "daemon/api/query_options.h"
#include "daemon/host/node_host.h"

namespace emberline {

// A cursor, or an index with as much of one as the client gave beside it.
struct EntryName {
    LogIndex index = 0;
    std::optional<std::string> mesh;
    std::optional<LogHash> hash;
};

// `text` is a cursor or an index, which the options `mesh` and `hash_option` may complete. Throws InputError,
// which calls it `what`.
[[nodiscard]] EntryName read_entry_name(std::string_view what, const std::string& text,
                                        const QueryOptions& options, const std::string& hash_option);

// Nothing if it names this node's entry. That holds for as long as the node runs, since what it has delivered
// is final. But a bare index past that must be checked again when the log gets there.
[[nodiscard]] std::optional<HttpResponse> refusal_of_name(NodeHost& host, const EntryName& name);

}  // namespace emberline
