#pragma once

#include <thread>

#include "daemon/host/chore_timer.h"
#include "daemon/logbook/logbook.h"
#include "daemon/logbook/notebook.h"

namespace emberline {

// Keeps a running console's logbook and notebook, and saves them every few seconds on a thread of its own. A
// kill loses only the outages of those seconds: the node's own records still hold the commands, receipts and
// events, and the next reading of the clocks gives the times. At a relay it does nothing.
class LogbookKeeper {
public:
    LogbookKeeper(boost::asio::io_context& loop, NodeHost& host, const std::filesystem::path& data);
    ~LogbookKeeper();  // saves the rest
    LogbookKeeper(const LogbookKeeper&) = delete;
    LogbookKeeper& operator=(const LogbookKeeper&) = delete;

    void on_update(const CommandUpdate& update) { logbook_.note(update); }
    void read_clocks(Instant now);
    [[nodiscard]] const Logbook& logbook() const { return logbook_; }
    [[nodiscard]] Notebook& notebook() { return notebook_; }
    [[nodiscard]] NoteTime present() const;

private:
    // The two books are saved apart, so that one that fails does not stop the other.
    struct Save {
        WriteBatch batch;
        Store* store = nullptr;  // if there is anything to write, and it could be opened
        std::optional<std::string> failure;
    };

    void take_notes(const Node& node, Instant now);
    void save(Node& node, Instant now);
    void prepare_writes();
    void write();  // on any thread
    void finish_save();
    [[nodiscard]] std::optional<std::string> failure() const;

    boost::asio::io_context& loop_;
    NodeHost& host_;
    std::filesystem::path data_;
    Logbook logbook_;
    Notebook notebook_;
    ChoreTimer timer_;
    Save saving_;
    Save saving_notes_;
    bool failing_ = false;
    std::jthread writer_;
};

}  // namespace emberline
