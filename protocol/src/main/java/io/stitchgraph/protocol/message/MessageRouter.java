package io.stitchgraph.protocol.message;

import io.stitchgraph.platform.CorruptDataException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;

/**
 * Passes each message to the handler that a role has registered for its type, and each {@link CallRequest} to the handler
 * of its {@link GroupRequest}'s type. A handler for an interface receives those of its implementations that have no handler
 * of their own. Owned by the event loop.
 */
public final class MessageRouter {
    /** Receives the messages of one type. */
    public interface Handler<T> {
        void handleMessage(int senderId, T message);
    }

    /** Receives the calls of one type, and must answer each. */
    public interface CallHandler<T> {
        void handleCall(Caller caller, int groupId, T request);
    }

    private record Route<T>(Class<T> type, Predicate<? super T> condition, Handler<? super T> handler) {
        boolean deliverMessage(int senderId, Message message) {
            T typed = type.cast(message);
            if (!condition.test(typed)) {
                return false;
            }
            handler.handleMessage(senderId, typed);
            return true;
        }
    }

    /** The observers of one message class, and its handlers from the most specific type on. */
    private record Receivers(List<Route<?>> observers, List<Route<?>> handlers) {}

    private final List<Route<?>> observers = new ArrayList<>();
    private final List<Route<?>> handlers = new ArrayList<>();
    private final IdentityHashMap<Class<?>, Receivers> receiversByClass = new IdentityHashMap<>();
    private final IdentityHashMap<Class<?>, CallHandler<GroupRequest>> callHandlers = new IdentityHashMap<>();

    public <T extends Message> void addHandler(Class<T> type, Handler<? super T> handler) {
        addHandler(type, _ -> true, handler);
    }

    /** A message that fails condition goes to the next handler of its type, or to that of a more general type. */
    public <T extends Message> void addHandler(
            Class<T> type, Predicate<? super T> condition, Handler<? super T> handler) {
        int index = 0;
        while (index < handlers.size() && !isProperSupertype(handlers.get(index).type(), type)) {
            index++;
        }
        handlers.add(index, new Route<>(type, condition, handler));
        receiversByClass.clear();
    }

    /** Shows observer each message of type before its handler gets it. */
    public <T extends Message> void addObserver(Class<T> type, Handler<? super T> observer) {
        observers.add(new Route<>(type, _ -> true, observer));
        receiversByClass.clear();
    }

    public <T extends GroupRequest> void addCallHandler(Class<T> type, CallHandler<? super T> handler) {
        CallHandler<GroupRequest> previous = callHandlers.put(
                type, (caller, groupId, request) -> handler.handleCall(caller, groupId, type.cast(request)));
        if (previous != null) {
            throw new IllegalStateException("two call handlers have type=" + type.getName());
        }
    }

    public void handleMessage(int senderId, Message message) {
        Receivers receivers = receiversByClass.get(message.getClass());
        if (receivers == null) {
            receivers = new Receivers(selectRoutes(observers, message), selectRoutes(handlers, message));
            receiversByClass.put(message.getClass(), receivers);
        }
        for (Route<?> observer : receivers.observers()) {
            observer.deliverMessage(senderId, message);
        }
        for (Route<?> handler : receivers.handlers()) {
            if (handler.deliverMessage(senderId, message)) {
                return;
            }
        }
        throw new CorruptDataException(
                "a frame may not hold a bare " + message.getClass().getName());
    }

    public void handleCall(Caller caller, int groupId, GroupRequest request) {
        Class<?> type = request.getClass();
        CallHandler<GroupRequest> handler = callHandlers.get(type);
        while (handler == null && type != GroupRequest.class) {
            type = type.getInterfaces()[0];
            handler = callHandlers.get(type);
        }
        if (handler == null) {
            caller.sendStatus(CallResponse.Status.NOT_SERVING, 0);
        } else {
            handler.handleCall(caller, groupId, request);
        }
    }

    private static boolean isProperSupertype(Class<?> candidate, Class<?> type) {
        return candidate != type && candidate.isAssignableFrom(type);
    }

    private static List<Route<?>> selectRoutes(List<Route<?>> routes, Message message) {
        return routes.stream().filter(route -> route.type().isInstance(message)).toList();
    }
}
