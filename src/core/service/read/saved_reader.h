#pragma once

#include "core/service/read/judge.h"
#include "core/service/read/transfer.h"

namespace emberline {

// Judges the entries of a stopped node's log, as that node would.
class SavedReader {
public:
    SavedReader(const NodeConfig& config, const Records& records, SavedLog& log);

    // Throws InputError if the entry, or another that its proof covers, is damaged.
    [[nodiscard]] service::Delivery read(LogIndex index);

private:
    SavedLog& log_;
    WriteQueue unsaved_;
    Trust trust_;
    Verifier verifier_;
    Installation installation_;
    service::Judge judge_;
};

}  // namespace emberline
