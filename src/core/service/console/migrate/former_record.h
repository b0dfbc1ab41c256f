#pragma once

#include "core/port/disk.h"
#include "core/service/console/command_record.h"
#include "core/service/console/own_log.h"

namespace emberline {

// Rewrites the commands of disk formats 1 to 5, and drops the records that only those formats used. The core
// reads no payload, so the host gives each command its topic. A node saves the changes with its first write.
[[nodiscard]] Recovered upgrade_records(Recovered found, NodeId self,
                                        const std::function<std::string(const Submission&)>& topic_of);
// Those formats' entries have no span, and supersede nothing. So a command of theirs must not follow one that
// another console has sent to its targets since it was given. An entry that this console lacks may be one.
[[nodiscard]] bool may_undo_former_entry(const CommandRecord& command, NodeId self, const OwnLog& log);
// Whether the last entry that had targets is of those formats. It looks only a short way back.
[[nodiscard]] bool ends_with_former_entry(const OwnLog& log);

}  // namespace emberline
