// An index names an entry only within one history. A unit that is emptied after a split refills another under
// the same mesh id, so a cursor also carries its entry's hash, which covers all before it.
#pragma once

#include "daemon/api/query_options.h"
#include "daemon/host/node_host.h"

namespace emberline {

// It throws unless that option is absent, or is a hash beside an index.
[[nodiscard]] std::optional<LogHash> read_hash(const QueryOptions& options, const std::string& hash_option,
                                               LogIndex index);
[[nodiscard]] std::optional<HttpResponse> refusal_of_hash(NodeHost& host, LogIndex index, LogHash theirs);

// Nothing if that option is not given, or is the hash of this node's entry `index`. The finding holds for as
// long as the node runs, since what it has delivered is final.
[[nodiscard]] std::optional<HttpResponse> refusal_of_cursor(NodeHost& host, LogIndex index,
                                                            const QueryOptions& options,
                                                            const std::string& hash_option);

}  // namespace emberline
