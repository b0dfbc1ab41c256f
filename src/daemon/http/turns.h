#pragma once

#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>

namespace emberline {

// Streams are made on the thread that serves the radio. They take turns, and while others wait, each turn is
// followed by as long a rest, so that any number of readers cost the radio no more than one does.
class Turns {
public:
    explicit Turns(const boost::asio::any_io_executor& loop) : rest_(loop) {}

    // It runs later, never from inside this call.
    void add(std::function<void()> turn);

private:
    void take_next();

    boost::asio::steady_timer rest_;
    std::deque<std::function<void()>> waiting_;
    bool is_busy_ = false;
};

}  // namespace emberline
