#pragma once

#include <thread>

#include "daemon/host/chore_timer.h"
#include "daemon/logbook/logbook.h"

namespace emberline {

// Keeps a running console's logbook, and saves it every few seconds on a thread of its own. A kill loses
// nothing: the node's own records still hold the receipts, and the next reading of the clocks gives the
// times. At a relay it does nothing.
class LogbookKeeper {
public:
    LogbookKeeper(boost::asio::io_context& loop, NodeHost& host, const std::filesystem::path& data);
    ~LogbookKeeper();  // saves the rest
    LogbookKeeper(const LogbookKeeper&) = delete;
    LogbookKeeper& operator=(const LogbookKeeper&) = delete;

    void on_update(const CommandUpdate& update) { logbook_.note(update); }
    void read_clocks(Instant now);
    [[nodiscard]] const Logbook& logbook() const { return logbook_; }

private:
    void save(Node& node, Instant now);
    void finish_save(const std::optional<std::string>& failure);

    boost::asio::io_context& loop_;
    NodeHost& host_;
    Logbook logbook_;
    ChoreTimer timer_;
    WriteBatch saving_;
    bool failing_ = false;
    std::jthread writer_;
};

}  // namespace emberline
