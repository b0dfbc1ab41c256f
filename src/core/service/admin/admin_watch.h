#pragma once

#include "core/replica/log/log.h"
#include "core/service/admin/admin_chain.h"

namespace emberline {

// Whether this node may lack some of the authority's orders. It reads them in its log, but one that started
// late depends on notices for those that it skipped, and nothing says when the last of these has come.
class AdminWatch {
public:
    AdminWatch(const Records& records, WriteQueue& writes, const Log& log, const AdminChain& orders);

    // A key has the number of the order that made it.
    void note_key(KeyNumber number) { key_ = number; }
    // Call it about once a second while may_lack_some().
    void look(Instant now, bool hears_mesh);

    // These two speak of the orders before the end of the delivered log.
    [[nodiscard]] bool may_lack_some() const {
        const LogIndex skipped = log_.state().base.index;  // it may fall, when a provisional log starts over
        return skipped > 0 && skipped != known_through_;
    }
    [[nodiscard]] bool lacks_some() const { return may_lack_some() && orders_.count() < key_; }
    // It knows every order that the mesh had when this node last heard of it.
    [[nodiscard]] bool is_abreast() const;

private:
    WriteQueue& writes_;
    const Log& log_;
    const AdminChain& orders_;
    KeyNumber key_ = 0;
    LogIndex known_through_ = 0;
    std::optional<Instant> quiet_since_;
    std::pair<LogIndex, AdminNumber> last_seen_;  // the log's base, and the count of orders
};

}  // namespace emberline
